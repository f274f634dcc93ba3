{{- $name := print .Release.Name "-rollout" }}
{{- $statefulSets := list (print .Release.Name "-a") (print .Release.Name "-b") (print .Release.Name "-c") }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, delete]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
  - {apiGroups: [apps], resources: [statefulsets/scale], resourceNames: {{ toJson $statefulSets }}, verbs: [patch]}
  - apiGroups: [policy]
    resources: [poddisruptionbudgets]
    resourceNames: [{{ quote .Release.Name }}]
    verbs: [get, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: 1
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: qcommit
      app.kubernetes.io/instance: {{ quote .Release.Name }}
      app.kubernetes.io/component: rollout
  template:
    metadata:
      labels: *labels
    spec:
      {{- include "qcommit.podSettings" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: rollout
          {{- include "qcommit.containerSettings" . | nindent 10 }}
          args:
            - rollout-controller
            - --namespace={{ .Release.Namespace }}
            - --release={{ .Release.Name }}
            - --tls-ca=/credentials/ca.crt
            - --tls-cert=/credentials/node.crt
            - --tls-key=/credentials/node.key
            - --tls-server-name=node.qcommit.internal
          resources:
            requests: {cpu: 20m, memory: 64Mi}
            limits: {memory: 256Mi}
          volumeMounts:
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote .Values.credentialsSecret }}, defaultMode: 0440}
{{- if .Values.admissionPolicy }}
{{- $policyName := print .Release.Name "." .Release.Namespace ".qcommit.io" }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $policyName }}
spec:
  failurePolicy: Fail
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    resourceRules:
      - apiGroups: [apps]
        apiVersions: [v1]
        operations: [UPDATE]
        resources: [statefulsets, statefulsets/scale]
        resourceNames: {{ toJson $statefulSets }}
  validations:
    - expression: >-
        object.spec.?replicas.orValue(0) == oldObject.spec.?replicas.orValue(0) ||
        request.userInfo.username == 'system:serviceaccount:{{ .Release.Namespace }}:{{ $name }}'
      message: set the chart's value nodesPerZone instead, which decommissions a node before it removes its pod
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $policyName }}
spec:
  policyName: {{ $policyName }}
  validationActions: [Deny]
{{- end }}
