apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  # Gives each pod the name that it advertises. Nodes must reach each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "qcommit.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "qcommit.nodeLabels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
