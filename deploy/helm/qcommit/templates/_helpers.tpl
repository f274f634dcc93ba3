{{/* The rollout controller selects the StatefulSets and pods by these labels. */}}
{{- define "qcommit.nodeLabels" -}}
app.kubernetes.io/name: qcommit
app.kubernetes.io/instance: {{ .Release.Name | quote }}
app.kubernetes.io/component: node
{{- end }}

{{- define "qcommit.addressSuffix" -}}
.{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:7400
{{- end }}

{{/* The first pod of each zone always exists. */}}
{{- define "qcommit.endpoints" -}}
{{- $suffix := include "qcommit.addressSuffix" . -}}
{{ .Release.Name }}-a-0{{ $suffix }},{{ .Release.Name }}-b-0{{ $suffix }},{{ .Release.Name }}-c-0{{ $suffix }}
{{- end }}

{{- define "qcommit.podSettings" -}}
# The service "qcommit" would otherwise define QCOMMIT_* variables, which the binary reads as flags.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
{{- with .Values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "qcommit.containerSettings" -}}
image: {{ quote .Values.image }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
