apiVersion: v2
name: tribunal
description: One member's nodes of a Tribunal consortium. It has not yet been installed on a real Kubernetes cluster.
type: application
version: 8.0.0
appVersion: 8.0.0
kubeVersion: ">=1.30.0-0"
