{{/* List elements for a pod that reads the backup. Each takes $, and is empty without restore.volume. */}}

{{- define "vireo.backupVolume" -}}
{{- if (.Values.restore).volume -}}
- {{ merge (dict "name" "backup") (.Values.restore).volume | toJson }}
{{- else if or (.Values.restore).path (.Values.restore).rerunUnfinished (.Values.restore).keepTokens }}
{{- fail "restore.volume is required for a restore" }}
{{- end }}
{{- end }}

{{- define "vireo.backupMount" -}}
{{- if (.Values.restore).volume -}}
- {name: backup, mountPath: /backup, readOnly: true}
{{- end }}
{{- end }}

{{/* The flag that names the backup's directory, or none. Takes $. */}}
{{- define "vireo.backupFlag" -}}
{{- printf "--backup=%s" (empty (.Values.restore).volume | ternary "" (printf "/backup/%s" (.Values.restore).path)) | quote }}
{{- end }}
