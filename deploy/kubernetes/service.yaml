# An example: the gRPC service notes.Notes with a host beside each of its servers, and gateways for
# its clients. Change the service's name, its image, its port and --slots to your own.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: notes
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: notes}
  template:
    metadata:
      labels: {app: notes}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # As a sidecar, the server is stopped only after its host has drained.
      initContainers:
        - name: notes
          image: registry.example.com/notes
          restartPolicy: Always
          # On loopback, since whoever reaches this port goes round the host.
          args: ["127.0.0.1:50051"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      containers:
        - name: host
          image: oncue
          args:
            - host
            - --listen=$(POD_IP):7400
            - --forward=notes.Notes=127.0.0.1:50051
            - --slots=8
            - --names=/etc/oncue/map/map.toml
            - --secret-file=/etc/oncue/secret/secret
            # For CPUs that are shared. With whole ones, put --dedicated in place of both.
            - --threads=2
            - --core-wait-max-ms=10
            - --http=0.0.0.0:7480
            - --log-format=json
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: calls, containerPort: 7400, protocol: UDP}
            - {name: http, containerPort: 7480}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: map, mountPath: /etc/oncue/map, readOnly: true}
            - {name: secret, mountPath: /etc/oncue/secret, readOnly: true}
            - {name: etcd, mountPath: /etc/oncue/etcd, readOnly: true}
      volumes:
        - {name: map, configMap: {name: oncue-map}}
        # 288 is the mode 0440. oncue refuses a secret that every user may read.
        - {name: secret, secret: {secretName: oncue-secret, defaultMode: 288}}
        - {name: etcd, secret: {secretName: oncue-etcd, defaultMode: 288}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: notes
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: notes}
---
apiVersion: v1
kind: Service
metadata:
  name: oncue-grpc-gateway
spec:
  selector: {app: oncue-grpc-gateway}
  ports:
    - {name: grpc, port: 50051, targetPort: grpc}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: oncue-grpc-gateway
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: oncue-grpc-gateway}
  template:
    metadata:
      labels: {app: oncue-grpc-gateway}
    spec:
      # A client that is frozen holds it for about a minute.
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: oncue-grpc-gateway}
      containers:
        - name: gateway
          image: oncue
          args:
            - grpc-gateway
            - --service=notes.Notes
            - --names=/etc/oncue/map/map.toml
            - --secret-file=/etc/oncue/secret/secret
            - --listen=0.0.0.0:50051
            # Without these three, whoever reaches the port is let in.
            - --tls-certificate-file=/etc/oncue/tls/tls.crt
            - --tls-private-key-file=/etc/oncue/tls/tls.key
            - --tls-client-ca-file=/etc/oncue/tls/ca.crt
            # For CPUs that are shared. With whole ones, put --dedicated in place of both.
            - --threads=2
            - --core-wait-max-ms=10
            - --http=0.0.0.0:7480
            - --log-format=json
          ports:
            - {name: grpc, containerPort: 50051}
            - {name: http, containerPort: 7480}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
          lifecycle:
            # The port stays open until every node has taken the pod out of the service.
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: map, mountPath: /etc/oncue/map, readOnly: true}
            - {name: secret, mountPath: /etc/oncue/secret, readOnly: true}
            - {name: etcd, mountPath: /etc/oncue/etcd, readOnly: true}
            - {name: tls, mountPath: /etc/oncue/tls, readOnly: true}
      volumes:
        - {name: map, configMap: {name: oncue-map}}
        # 288 is the mode 0440. oncue refuses a secret that every user may read.
        - {name: secret, secret: {secretName: oncue-secret, defaultMode: 288}}
        - {name: etcd, secret: {secretName: oncue-etcd, defaultMode: 288}}
        - {name: tls, secret: {secretName: oncue-gateway-tls, defaultMode: 288}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: oncue-grpc-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: oncue-grpc-gateway}
