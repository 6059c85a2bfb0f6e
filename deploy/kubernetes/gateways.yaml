# Gateways for memcached's clients.
apiVersion: v1
kind: Service
metadata:
  name: oncue-gateway
spec:
  selector: {app: oncue-gateway}
  ports:
    - {name: memcached, port: 11211, targetPort: memcached}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: oncue-gateway
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: oncue-gateway}
  template:
    metadata:
      labels: {app: oncue-gateway}
    spec:
      # It may take two minutes to save the `noreply` writes that it has read.
      terminationGracePeriodSeconds: 130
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
            matchLabels: {app: oncue-gateway}
      containers:
        - name: gateway
          image: oncue
          args:
            - gateway
            - --map=/etc/oncue/map/map.toml
            # The default suits CPUs that are not shared.
            - --timeout-ms=1000
            - --secret-file=/etc/oncue/secret/secret
            - --listen=0.0.0.0:11211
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
            - {name: memcached, containerPort: 11211}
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
  name: oncue-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: oncue-gateway}
