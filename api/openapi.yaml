openapi: 3.0.3
info:
  title: Vireo gateway
  version: "1"
  description: |
    Submit requests to a Vireo chain and read their outcomes. Gateways speak HTTP/1.1, with TLS on
    every address but loopback. docs/api.md explains resends and lateness.
servers:
  - url: /
security:
  - bearer: []
paths:
  /v1/streams/{stream}/requests:
    post:
      operationId: submitRequest
      summary: Submit a request
      description: The same key with the same content returns the same request and outcome for the stream's retention period.
      parameters:
        - $ref: "#/components/parameters/stream"
        - name: Idempotency-Key
          in: header
          required: true
          description: Unique within the stream, and equal in every attempt; at most 256 bytes of UTF-8, bare or as a quoted string.
          schema: {type: string}
        - name: Vireo-First-Sent
          in: header
          description: >-
            The Unix time of the first attempt in seconds, equal in every attempt. Required if the stream's retention is below 24 h.
            An absent key is accepted only from a quarter of the retention before this time until half of the retention after it.
            It does not affect the deadline.
          schema: {type: number, minimum: 1, example: 1799535600.25}
        - name: Vireo-Options
          in: header
          description: >-
            Options for the stages, which override the stream's and are part of the content: NAME=VALUE, separated by commas, with
            percent-encoded values in which "+" is a plus. At most 16, with 1,024 bytes of names and decoded values.
          schema: {type: string, example: "language=deu+eng,psm=6"}
        - name: traceparent
          in: header
          description: W3C trace context, which the stages receive.
          schema: {type: string}
        - name: tracestate
          in: header
          description: Passed on with traceparent, up to the last entry that ends within 512 bytes.
          schema: {type: string}
        - name: Vireo-Elapsed-Ms
          in: header
          description: The part of the deadline that the client has used before this attempt. Unlike elapsed_ms, it does not mark a resend.
          schema: {type: number, minimum: 0}
        - $ref: "#/components/parameters/waitMs"
        - name: size_bytes
          in: query
          description: The size of the document that the payload refers to. The default is the length of the body.
          schema: {type: integer, format: int64, minimum: 0, maximum: 1099511627776}
        - name: type
          in: query
          description: The document's type, which the cost model learns from.
          schema: {type: string, maxLength: 64}
        - name: part_count
          in: query
          description: The number of parts into which a stage will split the request, as a hint for admission. The default is the stream's recent mean.
          schema: {type: integer, minimum: 1, maximum: 2000}
        - name: deadline_ms
          in: query
          description: The default is the stream's deadline. A value below the stream's minimum is refused as deadline_infeasible. Above 24 h it needs a background stream.
          schema: {type: number, minimum: 0.001, maximum: 604800000}
        - name: wait
          in: query
          schema: {type: string, enum: [accept, outcome], default: outcome}
        - name: elapsed_ms
          in: query
          description: The time since the first attempt. It marks a resend, which is never refused.
          schema: {type: number, minimum: 0}
        - $ref: "#/components/parameters/marginMs"
      requestBody:
        description: The payload, at most 262,144 bytes, or up to 1 GiB if the cluster has an object store. Its content type is ignored, and a Content-Encoding is refused.
        content:
          application/octet-stream:
            schema: {type: string, format: binary, maxLength: 1073741824}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "415": {$ref: "#/components/responses/Error"}
        "429": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/streams/{stream}/bulk:
    post:
      operationId: submitBulk
      summary: Submit up to 1,000 requests, and wait for their accepts
      description: >-
        Each request is admitted, deduplicated and answered as by submitRequest. The headers Vireo-First-Sent, Vireo-Elapsed-Ms,
        traceparent and tracestate apply to all of them. After any status but 200, this attempt has added nothing.
        A refusal or an unknown with an empty key answers all requests.
      parameters:
        - $ref: "#/components/parameters/stream"
        - {name: Vireo-First-Sent, in: header, description: As for submitRequest., schema: {type: number, minimum: 1}}
        - {name: Vireo-Elapsed-Ms, in: header, description: As for submitRequest., schema: {type: number, minimum: 0}}
        - {name: elapsed_ms, in: query, description: The time since the first attempt. It marks every request as a resend., schema: {type: number, minimum: 0}}
        - {name: wait, in: query, schema: {type: string, enum: [accept], default: accept}}
      requestBody:
        required: true
        description: At most 8 MiB.
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [requests]
              properties:
                requests: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/BulkRequest"}}
      responses:
        "200":
          description: One answer for each request, in their order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [answers]
                properties:
                  answers:
                    type: array
                    items:
                      oneOf:
                        - $ref: "#/components/schemas/Accepted"
                        - $ref: "#/components/schemas/Refused"
                        - $ref: "#/components/schemas/Unknown"
                        - $ref: "#/components/schemas/BulkError"
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "413": {$ref: "#/components/responses/Error"}
        "415": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Refused"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/streams/{stream}/requests/{key}:
    get:
      operationId: getRequest
      summary: Read a request's state or outcome
      description: The error not_found, and accepted under wait=accept, are linearizable; an accepted request never reads as absent inside its retention period.
      parameters:
        - $ref: "#/components/parameters/stream"
        - name: key
          in: path
          required: true
          description: The idempotency key, percent-encoded.
          schema: {type: string}
        - name: wait
          in: query
          schema: {type: string, enum: [accept, outcome], default: accept}
        - name: elapsed_ms
          in: query
          description: The time since the request's first attempt. Without it, the outcome is late.
          schema: {type: number, minimum: 0}
        - $ref: "#/components/parameters/generation"
        - $ref: "#/components/parameters/marginMs"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Error"}
        "504": {$ref: "#/components/responses/Unknown"}
    delete:
      operationId: cancelRequest
      summary: Cancel a request and wait for its outcome
      description: >-
        The outcome has the error code cancelled, unless the request had an outcome already or a running batch gave it one.
        After 202 or 504 the cancellation may be lost, so repeat the call.
      parameters:
        - $ref: "#/components/parameters/stream"
        - {name: key, in: path, required: true, description: "The idempotency key, percent-encoded.", schema: {type: string}}
        - {name: elapsed_ms, in: query, description: As for getRequest., schema: {type: number, minimum: 0}}
        - $ref: "#/components/parameters/generation"
        - $ref: "#/components/parameters/marginMs"
        - $ref: "#/components/parameters/waitMs"
        - name: Vireo-Request-Id
          in: header
          description: The request_id to cancel. If the key names another request, nothing is cancelled, and the answer is not_found.
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Accepted"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Error"}
        "504": {$ref: "#/components/responses/Unknown"}
  /v1/streams/{stream}/outcomes:
    get:
      operationId: readOutcomes
      summary: Read a stream's outcome feed
      description: >-
        Returns the outcomes after the cursor from all cells, and waits if there is none. The stream needs outcome_feed.
        The call changes nothing, so repeat it with the same cursor after any failure. docs/outcomes.md has an example.
      parameters:
        - $ref: "#/components/parameters/stream"
        - {name: cursor, in: query, allowEmptyValue: true, description: "From a page, an outcome or a 410. It is opaque, and works at every gateway.", schema: {type: string}}
        - name: start
          in: query
          description: Where a call without a cursor starts. With now, it returns an empty page at once. Append ~MILLISECONDS to that cursor to start at least that long before the response.
          schema: {type: string, enum: [oldest, now], default: oldest}
        - {name: limit, in: query, description: "The most outcomes in the page, which also ends at about 1 MiB of results.", schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: wait_ms, in: query, description: How long to wait for an outcome., schema: {type: number, minimum: 0, maximum: 60000, default: 20000}}
      responses:
        "200":
          description: The outcomes of one cell are in commit order. A page is empty only if no cell had an outcome after the cursor.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [outcomes, cursor]
                properties:
                  outcomes: {type: array, items: {$ref: "#/components/schemas/Outcome"}}
                  cursor: {type: string, description: Continues after this page.}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410":
          description: Outcomes after the cursor have expired (outcomes_expired), or it comes from another restore of the cluster (cursor_diverged).
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [error, cursor]
                properties:
                  error: {$ref: "#/components/schemas/Error"}
                  cursor: {type: string, description: "Accepts the loss that the error names, and continues after it."}
        "503": {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/results/{reference}:
    get:
      operationId: downloadResult
      summary: Download the large result of an outcome in a feed
      description: The path is the outcome's result_url. A body that is shorter than its Content-Length has failed.
      parameters:
        - $ref: "#/components/parameters/stream"
        - {name: reference, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The result.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "410": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/failures:
    get:
      operationId: listFailures
      summary: List the failed requests that have not been retried
      description: The stream needs keep_failed. A token for the stream or an admin token may call it.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/failureStage"
        - $ref: "#/components/parameters/failureErrorCode"
        - $ref: "#/components/parameters/failureWorkerVersion"
        - $ref: "#/components/parameters/failureSince"
        - $ref: "#/components/parameters/failureUntil"
        - $ref: "#/components/parameters/failureKey"
        - $ref: "#/components/parameters/failureKeyPrefix"
        - $ref: "#/components/parameters/failureGeneration"
        - $ref: "#/components/parameters/failurePageSize"
        - $ref: "#/components/parameters/failurePageToken"
      responses:
        "200":
          description: One page, which can be short or empty before the last.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [failures]
                properties:
                  failures: {type: array, items: {$ref: "#/components/schemas/Failure"}}
                  next_page_token: {type: string, description: Absent on the last page.}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/retries:
    post:
      operationId: retryFailures
      summary: Start the next generation of a page of failures
      description: It takes about a second at most. Repeat it with next_page_token until that is absent. A repeated call retries nothing twice.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/failureStage"
        - $ref: "#/components/parameters/failureErrorCode"
        - $ref: "#/components/parameters/failureWorkerVersion"
        - $ref: "#/components/parameters/failureSince"
        - $ref: "#/components/parameters/failureUntil"
        - $ref: "#/components/parameters/failureKey"
        - $ref: "#/components/parameters/failureKeyPrefix"
        - $ref: "#/components/parameters/failureGeneration"
        - $ref: "#/components/parameters/failurePageSize"
        - $ref: "#/components/parameters/failurePageToken"
        - {name: rate, in: query, description: "Retries per second, at least 0.5. The default is as many as admission allows.", schema: {type: number, minimum: 0}}
        - {name: dry_run, in: query, schema: {type: boolean, default: false}}
        - name: call_id
          in: query
          description: A random number below 2^64, the same for all pages. A page that is repeated with it also reports the retries of its earlier attempts.
          schema: {type: string, pattern: "^[1-9][0-9]*$"}
        - name: repeat_at_most_once
          in: query
          description: Also run an at_most_once stage that has started, whose effect may then be applied twice.
          schema: {type: boolean, default: false}
        - {name: deadline_ms, in: query, description: The default is that of the failed request., schema: {type: number, minimum: 0.001, maximum: 604800000}}
      responses:
        "200":
          description: The retries of this page are durably accepted.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [results, other_generation_count]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [failure]
                      properties:
                        failure: {$ref: "#/components/schemas/Failure"}
                        request_id: {type: string, description: That of the next generation. Absent in a dry run and with skip_reason.}
                        skip_reason: {$ref: "#/components/schemas/Cause"}
                  next_page_token: {type: string, description: Absent on the last page.}
                  refusal: {$ref: "#/components/schemas/Cause"}
                  other_generation_count: {type: integer, description: The failures that match except for their generation.}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/stages/{stage}/hold:
    get:
      operationId: getStageHold
      summary: Read whether a stage is held
      description: It needs an admin token.
      parameters:
        - {name: stage, in: path, required: true, description: The name of a stage., schema: {type: string}}
      responses:
        "200":
          description: Each hold and each release raises `hold_version`.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [stage, held, hold_version]
                properties:
                  stage: {type: string}
                  held: {type: boolean}
                  hold_version: {type: integer, format: int64}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    put:
      operationId: holdStage
      summary: Make requests wait before a stage
      description: Running batches finish. It needs an admin token.
      parameters:
        - {name: stage, in: path, required: true, description: The name of a stage., schema: {type: string}}
        - {name: hold_version, in: query, description: "From the GET. After a later call, this one neither holds nor releases the stage.", schema: {type: integer, format: int64}}
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseStage
      summary: End a hold
      description: The waiting requests run. It needs an admin token.
      parameters:
        - {name: stage, in: path, required: true, description: The name of a stage., schema: {type: string}}
        - {name: hold_version, in: query, description: "From the GET. After a later call, this one neither holds nor releases the stage.", schema: {type: integer, format: int64}}
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "409": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/overview:
    get:
      operationId: getOverview
      summary: Read the last two minutes of the cluster
      description: The data of the dashboard at /dashboard/. It lists only the streams that the token may use; an admin token sees all.
      responses:
        "200":
          description: Streams and stages cover the last `summary_s` seconds. The dashboard defines the fields of the items, which may change.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [from_unix_s, to_unix_s, summary_s, series, alerts, streams, overruns, stages, moves, events]
                properties:
                  from_unix_s: {type: integer, format: int64}
                  to_unix_s: {type: integer, format: int64}
                  summary_s: {type: integer}
                  series: {type: array, items: {type: object}}
                  alerts: {type: array, items: {type: object}, description: "Missing nodes, outages, lost redundancy and slow nodes."}
                  streams: {type: array, items: {type: object}}
                  overruns: {type: array, items: {type: object}, description: The streams above their reservation.}
                  stages: {type: array, items: {type: object}}
                  machines: {type: array, items: {type: string}}
                  limits: {type: array, items: {type: object}, description: "The streams that admission limits, and why."}
                  backlogs: {type: array, items: {type: object}}
                  nodes: {type: array, items: {type: object}}
                  nodes_incomplete: {type: boolean, description: Some cell has not answered.}
                  zones: {type: array, items: {type: object}}
                  partitions: {type: array, items: {type: object}}
                  moves: {type: array, items: {type: object}}
                  events: {type: array, items: {type: object}}
        "401": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /v1/explanation:
    get:
      operationId: getExplanation
      summary: Read what `vireo explain` prints for the last minute of a stream, or for one request
      description: It names no stream that the token may not use. Such a stream is a 404, or a 403 with key.
      parameters:
        - {name: stream, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, description: Selects the newest generation of one request., schema: {type: string}}
        - {name: utc_offset_s, in: query, description: The time zone of the text., schema: {type: integer, default: 0}}
      responses:
        "200":
          description: The text is for people, and may change.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [text]
                properties:
                  text: {type: string}
        "400": {$ref: "#/components/responses/Error"}
        "401": {$ref: "#/components/responses/Error"}
        "403": {$ref: "#/components/responses/Error"}
        "404": {$ref: "#/components/responses/Error"}
        "503": {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process is running
      security: []
      responses:
        "200":
          description: The process is running.
          content:
            text/plain:
              schema: {type: string}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the gateway should receive traffic
      security: []
      responses:
        "200":
          description: A cell has a live leader. The body is `serving` if all have one, and otherwise `no_leader`.
          content:
            text/plain:
              schema: {type: string}
        "503":
          description: The body is `no_leader` or `draining`.
          content:
            text/plain:
              schema: {type: string}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    stream:
      name: stream
      in: path
      required: true
      schema: {type: string}
    generation: {name: generation, in: query, description: "1 is the submitted request, 2 its first retry, and so on.", schema: {type: integer, minimum: 1, default: 1}}
    failureStage: {name: stage, in: query, description: The stage at which the request failed., schema: {type: string}}
    failureErrorCode: {name: error_code, in: query, schema: {type: string}}
    failureWorkerVersion: {name: worker_version, in: query, schema: {type: string}}
    failureSince: {name: since, in: query, description: The earliest failed_at., schema: {type: string, format: date-time}}
    failureUntil: {name: until, in: query, description: Only failures before this time., schema: {type: string, format: date-time}}
    failureKey: {name: key, in: query, schema: {type: string}}
    failureKeyPrefix: {name: key_prefix, in: query, schema: {type: string}}
    failureGeneration: {name: generation, in: query, description: "By default a list has all generations, and a retry selects 1.", schema: {type: integer, minimum: 1}}
    failurePageSize: {name: page_size, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
    failurePageToken: {name: page_token, in: query, description: The next_page_token of the previous page., schema: {type: string}}
    marginMs:
      name: margin_ms
      in: query
      description: An outcome is late unless it is sent this long before the deadline. The gateway's --late-margin is the default and the minimum.
      schema: {type: number, minimum: 0, maximum: 86400000}
    waitMs:
      name: Vireo-Wait-Ms
      in: header
      description: Ends a wait for the outcome with 202 this long after the accept.
      schema: {type: number, minimum: 0.001}
  headers:
    RetryAfter:
      description: Seconds to wait before the next attempt. Absent where no wait helps, that is with resend_expired or a deadline below the stream's minimum.
      schema: {type: integer}
  responses:
    Outcome:
      description: The final outcome. Everything but `late`, `overdue`, `duplicate` and the generations is the same in every delivery.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcome"}
    Accepted:
      description: Durably logged, and not finished unless error is set. A call that waits for the outcome gets this 30 s after the deadline, after Vireo-Wait-Ms, or when the gateway stops.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Accepted"}
    Refused:
      description: This attempt added nothing and will never run.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Refused"}
    Unknown:
      description: The request may or may not be accepted. Resend the same key and content, with elapsed_ms.
      headers:
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Unknown"}
    Error:
      description: The call is invalid, unauthorized or conflicting, or names an absent stream or key.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
    Hold:
      description: Every cell has logged the change.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [stage, held, chain_version]
            properties:
              stage: {type: string}
              held: {type: boolean}
              chain_version: {type: integer, format: int64}
  schemas:
    Failure:
      type: object
      additionalProperties: false
      required: [stream, key, request_id, generation, error, stage, worker_version, failed_at, kept_until, resume_stage, at_most_once_started, size_bytes, type, deadline_ms]
      properties:
        stream: {type: string}
        key: {type: string}
        request_id: {type: string}
        generation: {type: integer}
        error: {$ref: "#/components/schemas/Cause"}
        stage: {type: string}
        worker_version: {type: string}
        failed_at: {type: string, format: date-time}
        kept_until: {type: string, format: date-time}
        resume_stage: {type: string, description: The first stage that a retry runs. Empty if every retry would repeat a transactional effect.}
        at_most_once_started: {type: boolean, description: A retry needs repeat_at_most_once.}
        size_bytes: {type: integer, format: int64}
        type: {type: string}
        deadline_ms: {type: number}
    Cause:
      type: object
      description: The error of a failure, the reason for which it was skipped, or the refusal that has ended a page of retries.
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Outcome:
      type: object
      additionalProperties: false
      required: [stream, key, request_id, status, completed_late, late, result, error, stages, deadline_ms, duplicate]
      properties:
        stream: {type: string}
        key: {type: string}
        request_id: {type: string, example: 0-2-1187}
        status: {type: string, enum: [succeeded, failed]}
        generation: {type: integer, description: That of this request. Present only if the key has been retried.}
        latest_generation: {type: integer, description: The key's newest generation. Present with generation.}
        completed_late: {type: boolean, description: "The leader received the result after the deadline, or cannot exclude that."}
        late: {type: boolean, description: "Judged at sending: true unless the gateway is proven to have sent this response margin_ms before the deadline."}
        overdue: {type: boolean, description: "Present, and true, if the deadline had certainly passed when the leader answered."}
        deadline_ms: {type: number, description: "The request's whole deadline, for a client that judges lateness on its own clock."}
        duplicate: {type: boolean, description: The key was accepted before this call.}
        result: {type: string, format: byte, nullable: true, description: The last stage's output in base64; null for a failure or with result_url.}
        result_url: {type: string, description: "Only in a feed: the path of a result above 262,144 bytes."}
        result_bytes: {type: integer, format: int64, description: "With result_url: the size of the result."}
        cursor: {type: string, description: "Only in a feed: continues after this outcome."}
        due_in_ms: {type: number, description: "Only in a feed, and absent without a proof: the deadline passes no sooner than this long after the call was sent."}
        error:
          type: object
          nullable: true
          description: Null on success.
          additionalProperties: false
          required: [code, message]
          properties:
            code: {type: string, enum: [stage_error, attempts_exhausted, effect_unknown, cancelled, deadline_exceeded]}
            message: {type: string}
        stages:
          type: array
          description: One entry per stage reached, in chain order. After a cancellation, only those up to the last checkpoint.
          items: {$ref: "#/components/schemas/StageTiming"}
        parts: {$ref: "#/components/schemas/PartCounts"}
        backlog_ms: {type: number, description: How long a background request waited before its first stage. Absent if the leader changed after its start.}
    PartCounts:
      type: object
      description: Only for a request that a stage has split. The counts are summed over its splits.
      additionalProperties: false
      required: [total, failed]
      properties:
        total: {type: integer}
        failed: {type: integer}
    StageTiming:
      type: object
      additionalProperties: false
      required: [name, budget_ms, queue_ms, run_ms, batch_size, attempts]
      properties:
        name: {type: string}
        budget_ms: {type: number}
        queue_ms: {type: number}
        run_ms: {type: number}
        batch_size: {type: integer}
        attempts: {type: integer}
    Accepted:
      type: object
      additionalProperties: false
      required: [stream, key, request_id, status]
      properties:
        stream: {type: string}
        key: {type: string}
        request_id: {type: string}
        status: {type: string, enum: [accepted]}
        progress: {$ref: "#/components/schemas/Progress"}
        best_effort: {type: boolean, description: "Only with status accepted, in a background stream with autoscale never. No time is promised."}
        generation: {type: integer, description: That of this request. Present only if the key has been retried.}
        latest_generation: {type: integer, description: The key's newest generation. Present with generation.}
        duplicate: {type: boolean, description: "As in Outcome. Only in submitBulk, with Vireo-Wait-Ms, or for a payload above 262,144 bytes."}
        error: {type: object, nullable: true, description: "Null, or the code not_found if the outcome has expired before it reached this waiting call."}
    BulkRequest:
      type: object
      description: It has either payload or text, of at most 262,144 bytes. The other fields are the parameters of submitRequest.
      additionalProperties: false
      required: [key]
      properties:
        key: {type: string, description: "The idempotency key, bare or as a quoted string, as in Idempotency-Key."}
        payload: {type: string, format: byte}
        text: {type: string, description: The payload as UTF-8.}
        size_bytes: {type: integer, format: int64, minimum: 0}
        type: {type: string}
        part_count: {type: integer, minimum: 1}
        deadline_ms: {type: number, minimum: 0.001}
        options: {type: object, additionalProperties: {type: string}}
    BulkError:
      type: object
      description: The request is invalid, or its key has other content (conflict).
      additionalProperties: false
      required: [stream, key, status, error]
      properties:
        stream: {type: string}
        key: {type: string}
        status: {type: string, enum: [error]}
        error: {$ref: "#/components/schemas/Error"}
    Progress:
      type: object
      description: Advisory, and only in a GET with wait=accept. What is not known is omitted. docs/progress.md describes the states.
      additionalProperties: false
      required: [state]
      properties:
        state: {type: string, enum: [unknown, queued, running, held, waiting_for_retry, waiting_for_store, waiting_for_space, committing, in_transit, in_backlog]}
        stage: {type: string}
        detail: {type: string, description: "For people, and may change."}
        since: {type: string, format: date-time, description: "By the gateway's clock, state_ms ago."}
        state_ms: {type: number}
        attempt: {type: integer, description: The running or the next one.}
        worker: {type: string}
        version: {type: string}
        parts_done: {type: integer}
        part_count: {type: integer}
        estimated_finish: {type: string, format: date-time, description: "By the gateway's clock, in estimated_remaining_ms."}
        estimated_remaining_ms: {type: number}
        busy_workers:
          type: array
          description: Only for an admin token. The 16 streams that hold the most workers of the request's stage.
          items:
            type: object
            additionalProperties: false
            required: [stream, worker_count, longest_run_ms]
            properties:
              stream: {type: string}
              worker_count: {type: integer}
              longest_run_ms: {type: number}
    Refused:
      type: object
      additionalProperties: false
      required: [stream, key, status, reason, key_checked, error]
      properties:
        stream: {type: string}
        key: {type: string}
        status: {type: string, enum: [refused]}
        key_checked: {type: boolean, enum: [false], description: "A refusal takes no lookup, so an earlier attempt with the key may be accepted. Retry with the same key."}
        reason: {$ref: "#/components/schemas/Reason"}
        error: {$ref: "#/components/schemas/Error"}
    Unknown:
      type: object
      additionalProperties: false
      required: [stream, key, status, reason, error]
      properties:
        stream: {type: string}
        key: {type: string}
        status: {type: string, enum: [unknown]}
        request_id: {type: string, description: Only if the request has finished and the object store cannot deliver its result now.}
        reason: {$ref: "#/components/schemas/Reason"}
        error: {$ref: "#/components/schemas/Error"}
    Reason:
      type: string
      enum: [overloaded, deadline_infeasible, rate_limited, unavailable, stream_paused, storage_full, resend_expired]
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          description: A Reason, or one of invalid_request, unauthenticated, forbidden, unknown_stream, not_found, conflict, clock_skew, payload_too_large, result_lost, unsupported_encoding, no_outcome_feed, outcomes_expired and cursor_diverged.
        message: {type: string, description: Names the cause.}
