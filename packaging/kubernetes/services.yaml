# The DNS names of the nodes. They resolve before a pod is ready, because it needs its peers to become ready.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: regionsql
  ports:
    - name: peer
      port: 7400
      targetPort: peer
---
# The ready nodes of the region, for applications and operators.
apiVersion: v1
kind: Service
metadata:
  name: sql
spec:
  trafficDistribution: PreferSameZone
  selector:
    app.kubernetes.io/name: regionsql
  ports:
    - name: sql
      port: 5432
      targetPort: sql
    - name: https
      port: 7480
      targetPort: https
