# kubectl apply -k deploy/kubernetes. docs/kubernetes.md says what to supply first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# The servers' names in the map have this in them.
namespace: oncue
resources:
  - servers.yaml
  - bootstrap.yaml
  - gateways.yaml
  # An example of a gRPC server with a host beside it, and a gateway for its clients.
  # - service.yaml
images:
  - name: oncue
    newName: registry.example.com/oncue
    newTag: 0.2.0
