# The store's servers. Each is known by its pod's name, and may come back at any address.
apiVersion: v1
kind: Service
metadata:
  name: oncue
spec:
  clusterIP: None
  # A server is ready only once it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: oncue}
  ports:
    - {name: calls, port: 7400, protocol: UDP}
    - {name: http, port: 7480}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: oncue
spec:
  serviceName: oncue
  # As many as the map has. Drain and remove a server before you lower this.
  replicas: 3
  # No server is ready by itself, so they start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: oncue}
  template:
    metadata:
      labels: {app: oncue}
    spec:
      # 45 s for the hook, and 12 s for the longest drain.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: oncue}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: oncue}
      containers:
        - name: server
          image: oncue
          args:
            - serve
            - --name=$(POD_NAME)
            - --map=/etc/oncue/map/map.toml
            - --secret-file=/etc/oncue/secret/secret
            # A volume's root belongs to root, so the data goes in a folder inside it.
            - --data-dir=/var/lib/oncue/data
            - --memory-dir=/run/oncue
            # For CPUs that are shared. With whole ones, put --dedicated in place of both.
            - --threads=2
            - --core-wait-max-ms=10
            - --http=0.0.0.0:7480
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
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
          lifecycle:
            # Waits until every shard can do without this server. Kubernetes goes on in any case.
            preStop:
              exec:
                command:
                  - timeout
                  - "45"
                  - sh
                  - -c
                  - |
                    until oncue cluster can-stop "$POD_NAME" --map=/etc/oncue/map/map.toml \
                      --secret-file=/etc/oncue/secret/secret
                    do sleep 1; done
          # It keeps about a third of its memory limit in keys. A CPU limit would stall its calls.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: map, mountPath: /etc/oncue/map, readOnly: true}
            - {name: secret, mountPath: /etc/oncue/secret, readOnly: true}
            - {name: etcd, mountPath: /etc/oncue/etcd, readOnly: true}
            - {name: data, mountPath: /var/lib/oncue}
            - {name: memory, mountPath: /run/oncue}
      volumes:
        - {name: map, configMap: {name: oncue-map}}
        # 288 is the mode 0440. oncue refuses a secret that every user may read.
        - {name: secret, secret: {secretName: oncue-secret, defaultMode: 288}}
        - {name: etcd, secret: {secretName: oncue-etcd, defaultMode: 288}}
        # It outlives a container, which can then prove that its disk is current.
        - {name: memory, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: oncue
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: oncue}
