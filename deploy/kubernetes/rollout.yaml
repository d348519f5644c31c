# A rollout on a new fork of "prepared", which is discarded when the pod ends.
apiVersion: v1
kind: Pod
metadata: {name: rollout}
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  securityContext: {runAsUser: 1500, runAsGroup: 1500, runAsNonRoot: true}
  initContainers:
    - name: bridge # for S3 clients, which want TCP
      image: tine
      imagePullPolicy: IfNotPresent
      restartPolicy: Always
      command: [tine, bridge]
      startupProbe: {exec: {command: [bash, -c, ": </dev/tcp/127.0.0.1/7403"]}, periodSeconds: 1, failureThreshold: 60}
      securityContext: {capabilities: {drop: [ALL]}, allowPrivilegeEscalation: false}
      volumeMounts: [{name: branch, mountPath: /run/tine}]
  containers:
    - name: agent
      image: your-agent
      imagePullPolicy: IfNotPresent
      command: [sh, -c, ". /run/tine/env && exec make test"]
      workingDir: /work
      securityContext: {capabilities: {drop: [ALL]}, allowPrivilegeEscalation: false}
      volumeMounts:
        - {name: branch, mountPath: /run/tine}
        - {name: branch, mountPath: /work, subPath: tree}
  volumes:
    - name: branch
      csi:
        driver: csi.tine
        volumeAttributes: {from: prepared, owner: "1500:1500"}
        nodePublishSecretRef: {name: rollouts}
