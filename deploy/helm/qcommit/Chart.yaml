apiVersion: v2
name: qcommit
description: Durable millisecond commits in front of an object store
type: application
version: 0.5.0
appVersion: 0.5.0
# ValidatingAdmissionPolicy is stable from 1.30 on.
kubeVersion: ">=1.30.0-0"
