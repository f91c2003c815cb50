{{/*
Fails the upgrade if log.storage differs from that of the running StatefulSet. The API server
would refuse that change only after Helm has applied the other objects. Takes ($ NAME).
*/}}
{{- define "vireo.checkStorage" -}}
{{- $name := index . 1 }}
{{- $storage := (index . 0).Values.log.storage }}
{{- with lookup "apps/v1" "StatefulSet" (index . 0).Release.Namespace $name }}
{{- $claim := (first .spec.volumeClaimTemplates).spec }}
{{- $size := $claim.resources.requests.storage }}
{{- $class := $claim.storageClassName | default "" }}
{{- if or (ne (include "vireo.bytes" $size) (include "vireo.bytes" $storage.size)) (ne $class $storage.className) }}
{{- $difference := printf "log.storage has size %s and className %q, but StatefulSet %s has %s and %q" $storage.size $storage.className $name $size $class }}
{{- fail (printf "%s, which an upgrade cannot change. Nothing was applied; see Volumes in docs/kubernetes.md" $difference) }}
{{- end }}
{{- end }}
{{- end }}

{{/* A quantity in bytes. The API server rewrites quantities, such as 1024Gi to 1Ti. Takes QUANTITY. */}}
{{- define "vireo.bytes" -}}
{{- $factors := dict "" 1 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "Ki" 0x1p10 "Mi" 0x1p20 "Gi" 0x1p30 "Ti" 0x1p40 "m" 1e-3 }}
{{- $suffix := regexFind "[A-Za-z]*$" . }}
{{- round (mulf (trimSuffix $suffix .) (get $factors $suffix)) 0 | int64 }}
{{- end }}
