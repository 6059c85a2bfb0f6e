# Puts the map in etcd and founds the cluster. It may run any number of times.
#
# Its volume keeps the founded map. If etcd and every server's volume are ever empty together, only
# that shows that the cluster is not new, so keep it for as long as the data matters.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: oncue-bootstrap
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: oncue-bootstrap
spec:
  backoffLimit: 10
  # A job's image cannot be changed, so a finished one makes way for the next `kubectl apply`.
  ttlSecondsAfterFinished: 600
  template:
    metadata:
      labels: {app: oncue-bootstrap}
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: bootstrap
          image: oncue
          command:
            - sh
            - -ec
            - |
              cd /var/lib/oncue
              # Only once, since a later run would put an old map in an etcd that has lost its own.
              if [ ! -e map.toml ]; then
                cp -f /etc/oncue/map/map.toml new.toml
                oncue cluster use-etcd --map=new.toml --secret-file=/etc/oncue/secret/secret
                mv new.toml map.toml
              fi
              exec oncue cluster found --map=map.toml --secret-file=/etc/oncue/secret/secret
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: map, mountPath: /etc/oncue/map, readOnly: true}
            - {name: secret, mountPath: /etc/oncue/secret, readOnly: true}
            - {name: etcd, mountPath: /etc/oncue/etcd, readOnly: true}
            - {name: state, mountPath: /var/lib/oncue}
      volumes:
        - {name: map, configMap: {name: oncue-map}}
        # 288 is the mode 0440. oncue refuses a secret that every user may read.
        - {name: secret, secret: {secretName: oncue-secret, defaultMode: 288}}
        - {name: etcd, secret: {secretName: oncue-etcd, defaultMode: 288}}
        - {name: state, persistentVolumeClaim: {claimName: oncue-bootstrap}}
