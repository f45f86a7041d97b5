# One region of a cluster. Copy this directory for each region, and edit this file. docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: regionsql-us-east
resources:
  - statefulset.yaml
  - services.yaml
  - disruption-budget.yaml
images:
  - name: regionsql
    newName: registry.example.com/regionsql
    newTag: 0.5.0
replicas:
  - name: regionsql
    count: 3
configMapGenerator:
  - name: regionsql
    literals:
      - REGION=us-east
      # A quarter of the container's memory.
      - CACHE_SIZE=4GiB
      # Three nodes of this region, and one of each other region.
      - JOIN=regionsql-0.nodes.regionsql-us-east.svc.cluster.local:7400,regionsql-1.nodes.regionsql-us-east.svc.cluster.local:7400,regionsql-2.nodes.regionsql-us-east.svc.cluster.local:7400
