apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
automountServiceAccountToken: false
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  # The rollout controller sets minAvailable. Without it, the budget allows no eviction.
  selector:
    matchLabels: {{- include "qcommit.nodeLabels" . | nindent 6 }}
{{- /* The names do not depend on a value, so no change of the values deletes a StatefulSet. */}}
{{- range $index, $letter := list "a" "b" "c" }}
{{- $zone := index $.Values.zones $index }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $letter }}
  labels: {{- include "qcommit.nodeLabels" $ | nindent 4 }}
  annotations:
    qcommit.io/node-count: {{ quote $.Values.nodesPerZone }}
spec:
  # The rollout controller sets replicas and replaces the pods, so applying this object stops none.
  updateStrategy: {type: OnDelete}
  serviceName: {{ $.Release.Name }}-nodes
  # No node is ready until a quorum runs.
  podManagementPolicy: Parallel
  minReadySeconds: {{ $.Values.minReadySeconds }}
  selector:
    matchLabels:
      {{- include "qcommit.nodeLabels" $ | nindent 6 }}
      qcommit.io/zone: {{ $letter }}
  template:
    metadata:
      labels:
        {{- include "qcommit.nodeLabels" $ | nindent 8 }}
        qcommit.io/zone: {{ $letter }}
      {{- $suffix := include "qcommit.addressSuffix" $ }}
      annotations: {{ merge (dict "qcommit.io/address-suffix" $suffix) $.Values.podAnnotations | toJson }}
    spec:
      {{- include "qcommit.podSettings" $ | nindent 6 }}
      serviceAccountName: {{ $.Release.Name }}
      nodeSelector: {{ merge (dict $.Values.zoneLabel $zone) $.Values.nodeSelector | toJson }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "qcommit.nodeLabels" $ | nindent 18 }}
      containers:
        - name: qcommit
          {{- include "qcommit.containerSettings" $ | nindent 10 }}
          args:
            - node
            - --credentials-dir=/credentials
            - {{ print "--shutdown-delay=" $.Values.shutdownDelay | quote }}
            - {{ print "--zone=" $zone | quote }}
            - --advertise=$(POD_NAME){{ $suffix }}
            - {{ prepend $.Values.join (include "qcommit.endpoints" $) | join "," | print "--join=" | quote }}
            {{- range $.Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # These four are for commands in `kubectl exec`.
            - {name: QCOMMIT_ENDPOINTS, value: {{ include "qcommit.endpoints" $ | quote }}}
            - {name: QCOMMIT_TLS_CA, value: /credentials/ca.crt}
            - {name: QCOMMIT_TLS_CERT, value: /credentials/node.crt}
            - {name: QCOMMIT_TLS_KEY, value: /credentials/node.key}
          envFrom:
            - secretRef: {name: {{ quote $.Values.storeSecret }}}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: http, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 2
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $.Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: credentials
          secret: {secretName: {{ quote $.Values.credentialsSecret }}, defaultMode: 0440}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.storageSize }}}
{{- end }}
