# Three nodes, as in ../node.toml. Each is reached as tine-N.nodes.tine.svc, which the certificate
# of 'make-certs DIR nodes.tine.svc' covers. They need:
#   the secret "nodes", with TINE_TOKEN, TINE_DATABASE, TINE_OBJECTS and the bucket's AWS credentials
#   the secret "nodes-tls", with tls.crt and tls.key
#   the ConfigMap "cluster", with ca.pem
#   the claim "tree", which every node can write, for the file tree
apiVersion: v1
kind: Service
metadata: {name: nodes, namespace: tine}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {app: tine-node}
  ports: [{name: control, port: 7401}]
---
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: tine-node}
value: 1000000
description: A machine that runs short evicts other pods before a Tine node.
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: nodes, namespace: tine}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tine-node}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tine, namespace: tine}
spec:
  serviceName: nodes
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete} # one at a time, with 'tine cluster wait' between
  selector: {matchLabels: {app: tine-node}}
  template:
    metadata: {labels: {app: tine-node}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      priorityClassName: tine-node
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tine-node}}}
      containers:
        - name: node
          image: tine
          imagePullPolicy: IfNotPresent
          command:
            - tine
            - node
            - --name=$(POD)
            - --advertise=$(POD).nodes.tine.svc
            - --peers=tine-0=tine-0.nodes.tine.svc:7400,tine-1=tine-1.nodes.tine.svc:7400,tine-2=tine-2.nodes.tine.svc:7400
            - --dir=/var/lib/tine
            - --files=/mnt/tree
            - --listen-peer=:7400
            - --listen-control=:7401
            - --listen-sql=:7402
            - --listen-s3=:7403
            - --listen-file=:7404
            - --tls-cert=/etc/tine/tls/tls.crt
            - --tls-key=/etc/tine/tls/tls.key
            - --tls-ca=/etc/tine/cluster/ca.pem
            - --log-format=json
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          envFrom: [{secretRef: {name: nodes}}]
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7401, path: /readyz}}
          # The request is also the node's weight on a busy machine, so keep it at half of a row host's there, or more.
          # Set no limit on CPU: a node that is throttled misses its votes.
          resources: {requests: {cpu: "2", memory: 3Gi}}
          # So that write-back keeps the owners of the files that it replaces, and sees who is writing them.
          securityContext: {capabilities: {drop: [ALL], add: [CHOWN, FOWNER, FSETID, DAC_OVERRIDE, LEASE]}, allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: state, mountPath: /var/lib/tine}
            - {name: tree, mountPath: /mnt/tree}
            - {name: tls, mountPath: /etc/tine/tls, readOnly: true}
            - {name: cluster, mountPath: /etc/tine/cluster, readOnly: true}
      volumes:
        - {name: tree, persistentVolumeClaim: {claimName: tree}}
        - {name: tls, secret: {secretName: nodes-tls, defaultMode: 0400}}
        - {name: cluster, configMap: {name: cluster}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
