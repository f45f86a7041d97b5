# A regional group has three voters, so it keeps its quorum without any one node.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: regionsql
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: regionsql
