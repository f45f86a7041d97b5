apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: regionsql
spec:
  serviceName: nodes
  # No node is ready before regionsql init, so the pods cannot start in order. An update still replaces one at a time.
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: regionsql
  template:
    metadata:
      labels:
        app.kubernetes.io/name: regionsql
    spec:
      automountServiceAccountToken: false
      # The preStop hook takes 5 s, and a node stops within 30 s of SIGTERM.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: regionsql
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: regionsql
      containers:
        - name: regionsql
          image: regionsql
          args:
            - start
            - --data-dir=/var/lib/regionsql/data
            - --certs-dir=/etc/regionsql/certs
            - --region=$(REGION)
            - --zone=$(ZONE)
            - --listen=:7400
            - --advertise=$(POD_NAME).nodes.$(POD_NAMESPACE).svc.cluster.local:7400
            - --sql-listen=:5432
            - --http-listen=:7480
            - --join=$(JOIN)
            - --cache-size=$(CACHE_SIZE)
            - --log-json
          envFrom:
            - configMapRef:
                name: regionsql
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            # From version 1.35, Kubernetes copies this label from the pod's machine.
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          ports:
            - name: peer
              containerPort: 7400
            - name: sql
              containerPort: 5432
            - name: https
              containerPort: 7480
          # Liveness does not depend on other nodes, so the loss of a quorum restarts no pod.
          livenessProbe:
            httpGet:
              scheme: HTTPS
              port: https
              path: /health/live
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet:
              scheme: HTTPS
              port: https
              path: /health/ready
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            # The service stops sending new connections before the node drains.
            preStop:
              sleep:
                seconds: 5
          # There is no CPU limit, because throttling would delay heartbeats and leases.
          resources:
            requests:
              cpu: "4"
              memory: 16Gi
            limits:
              memory: 16Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: data
              mountPath: /var/lib/regionsql
            - name: certs
              mountPath: /etc/regionsql/certs
              readOnly: true
      volumes:
        - name: certs
          secret:
            secretName: regionsql-certs
            # 0440: a node refuses a key that everyone can read.
            defaultMode: 288
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 500Gi
