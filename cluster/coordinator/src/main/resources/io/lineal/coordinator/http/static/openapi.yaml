openapi: 3.1.0
info:
  title: Lineal
  version: "1"
  description: Every operation is idempotent, a submit by its submission key. Clients must ignore unknown fields.
security:
  - clientToken: []
paths:
  /api/v1/jobs:
    post:
      operationId: submitJob
      summary: Plans a job and returns once it is durable, or returns the job that has the submission key.
      parameters:
        - { name: planning_timeout_millis, in: query, description: Ends the planning unless a later request has the same submission key., schema: { type: integer, minimum: 0, maximum: 2147483647 } }
        - { name: wait_millis, in: query, description: Returns 202 if the submit takes longer. Needs a submission key., schema: { type: integer, minimum: 0, maximum: 60000 } }
        - { name: submit_id, in: query, description: A random number. A request with planning_timeout_millis=0 ends the planning of all that have its number. Requests with one key and one number get the same job even after its failure., schema: { type: integer, minimum: 0, maximum: 999999999999999999 } }
      requestBody: { $ref: "#/components/requestBodies/JobRequest" }
      responses:
        "202": { description: The submit continues. Repeat the request. }
        "200": { $ref: "#/components/responses/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listJobs
      summary: Lists running and ended jobs, newest first.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/Pool"
        - $ref: "#/components/parameters/Submitter"
      responses:
        "200":
          description: One page of jobs.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/JobSummary" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/job-search:
    get:
      operationId: searchJobs
      summary: Like listJobs, but stops after a few thousand ended jobs, and says where to continue.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/Table"
        - $ref: "#/components/parameters/Text"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/Pool"
        - $ref: "#/components/parameters/Submitter"
      responses:
        "200":
          description: One step of the search.
          content:
            application/json: { schema: { $ref: "#/components/schemas/JobPage" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{job_id}:
    get:
      operationId: waitForJob
      summary: Returns the status as soon as the job has ended, or else after wait_millis.
      parameters:
        - $ref: "#/components/parameters/JobId"
        - { name: wait_millis, in: query, schema: { type: integer, minimum: 0, maximum: 60000, default: 0 } }
      responses:
        "200": { $ref: "#/components/responses/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{job_id}/cancel:
    post:
      operationId: cancelJob
      summary: Requests cancellation. A job whose last commit is under way can still succeed.
      parameters:
        - $ref: "#/components/parameters/JobId"
      responses:
        "200": { $ref: "#/components/responses/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{job_id}/redact:
    post:
      operationId: redactJob
      summary: Removes an ended job's literals, parameters, plans and messages from history and the job log.
      parameters:
        - $ref: "#/components/parameters/JobId"
      responses:
        "200": { $ref: "#/components/responses/JobStatus" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{job_id}/result:
    get:
      operationId: readResult
      summary: Streams the rows of a succeeded query. A failure leaves the outer array unterminated.
      parameters:
        - $ref: "#/components/parameters/JobId"
        - { name: offset, in: query, description: The number of rows to skip., schema: { type: integer, minimum: 0, default: 0 } }
      responses:
        "200":
          description: One array per row, with the columns of result_schema.
          content:
            application/json:
              schema: { type: array, items: { type: array } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{job_id}/plan:
    get:
      operationId: getAnalyzedPlan
      summary: Returns the plan with each stage's measurements (EXPLAIN ANALYZE).
      parameters:
        - $ref: "#/components/parameters/JobId"
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/explain:
    post:
      operationId: explainJob
      summary: Plans a job without running it.
      parameters:
        - { name: format, in: query, schema: { enum: [text, json], default: text } }
      requestBody: { $ref: "#/components/requestBodies/JobRequest" }
      responses:
        "200":
          description: The stages, with their determinism classes and origins.
          content:
            text/plain: { schema: { type: string } }
            application/json: { schema: { type: object } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/session:
    post:
      operationId: updateSession
      summary: Applies SET, USE and temporary view statements without a job.
      requestBody: { $ref: "#/components/requestBodies/JobRequest" }
      responses:
        "200":
          description: The request with the resulting settings and session, and with empty SQL. The coordinator keeps nothing.
          content:
            application/json: { schema: { $ref: "#/components/schemas/JobRequest" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Lists the live coordinators and the registered workers.
      responses:
        "200":
          description: The leader's view.
          content:
            application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/mismatches:
    get:
      operationId: listMismatches
      summary: Compares the state directory with its warehouses. Needs the role admin.
      responses:
        "200": { $ref: "#/components/responses/Mismatches" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/mismatches/accept:
    post:
      operationId: acceptMismatches
      summary: Lets the waiting jobs and submission keys continue, and returns what it has accepted. Needs the role admin.
      responses:
        "200": { $ref: "#/components/responses/Mismatches" }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Returns this coordinator's metrics in Prometheus's text format.
      description: Needs no token if the coordinator listens only on loopback.
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      operationId: getHealth
      summary: Succeeds on a leader and on a standby.
      security: []
      parameters:
        - { name: Lineal-Challenge, in: header, description: Asks for a proof that the coordinator has the client token., schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Text" }
  /ready:
    get:
      operationId: getReadiness
      summary: Returns 200 on the leader and 503 on a standby.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Readiness" }
        "503": { $ref: "#/components/responses/Readiness" }
components:
  securitySchemes:
    clientToken: { type: http, scheme: bearer }
  parameters:
    JobId: { name: job_id, in: path, required: true, schema: { type: string } }
    Limit: { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 100 } }
    Before: { name: before, in: query, description: "The last job id of the previous page, or its next_before.", schema: { type: string } }
    State: { name: state, in: query, schema: { $ref: "#/components/schemas/JobState" } }
    Table: { name: table, in: query, description: "A table that the job reads or writes, with or without its namespace.", schema: { type: string } }
    Text: { name: text, in: query, description: "A part of the id, name, SQL, parameters, labels, key or error, in any case.", schema: { type: string } }
    Label: { name: label, in: query, description: "KEY=VALUE, or KEY for any value.", schema: { type: string } }
    Pool: { name: pool, in: query, schema: { type: string } }
    Submitter: { name: submitter, in: query, description: The name of a token., schema: { type: string } }
  requestBodies:
    JobRequest:
      required: true
      content:
        application/json: { schema: { $ref: "#/components/schemas/JobRequest" } }
  responses:
    Mismatches:
      description: Empty if the state directory and its warehouses agree.
      content:
        application/json:
          schema: { type: array, items: { $ref: "#/components/schemas/Mismatch" } }
    JobStatus:
      description: The job's progress, or its report once it has ended.
      content:
        application/json: { schema: { $ref: "#/components/schemas/JobStatus" } }
    Readiness:
      description: The role of this coordinator, and the URLs of all.
      content:
        application/json: { schema: { $ref: "#/components/schemas/Readiness" } }
    Text:
      description: Plain text.
      content:
        text/plain: { schema: { type: string } }
    Error:
      description: A refusal or a failure. A standby answers NOT_LEADER with 307 and the leader's URL, or with 503.
      content:
        application/json: { schema: { $ref: "#/components/schemas/ApiError" } }
  schemas:
    JobRequest:
      type: object
      required: [sql]
      additionalProperties: false
      properties:
        sql: { type: string }
        tables: { type: object, additionalProperties: { type: string }, description: Absolute locations by table name. }
        warehouse: { type: [string, "null"], description: By default the coordinator's. }
        settings: { type: object, additionalProperties: { type: string } }
        parameters: { type: object, additionalProperties: { type: string } }
        jars: { type: array, items: { type: string }, description: Locations that the coordinator can read. }
        submission_key: { type: [string, "null"], minLength: 1, maxLength: 1024 }
        session: { type: [string, "null"], description: "The temporary views and namespace, as updateSession has returned them. Opaque." }
    JobState: { enum: [RUNNING, COMMITTING, SUCCEEDED, FAILED, CANCELLED] }
    Determinism: { enum: [DETERMINISTIC, ORDER_SENSITIVE, RANDOM] }
    JobStatus:
      type: object
      properties:
        job_id: { type: string }
        state: { $ref: "#/components/schemas/JobState" }
        error_code: { type: [string, "null"] }
        error_message: { type: [string, "null"] }
        sql: { type: string }
        submission_key: { type: [string, "null"] }
        submit_time_millis: { type: integer, format: int64 }
        wall_seconds: { type: number }
        cpu_seconds: { type: number, description: "Of all processes, running and discarded work included." }
        rollback_count: { type: integer }
        stages: { type: array, items: { $ref: "#/components/schemas/StageStatus" } }
        timeline: { type: array, items: { $ref: "#/components/schemas/TimelineEvent" } }
        outputs: { type: array, items: { $ref: "#/components/schemas/Output" } }
        malformed_row_counts: { type: object, additionalProperties: { type: integer, format: int64 }, description: "By table, for those read with the mode PERMISSIVE or DROPMALFORMED." }
        result_schema: { type: [array, "null"], items: { $ref: "#/components/schemas/Field" } }
        metadata: { $ref: "#/components/schemas/JobMetadata" }
        error_position: { $ref: "#/components/schemas/ErrorPosition" }
        progress: { $ref: "#/components/schemas/JobProgress" }
        attached: { type: boolean, description: "In the reply to a submit: its key belongs to this earlier job." }
    JobMetadata:
      type: object
      properties:
        name: { type: [string, "null"], description: The setting job.name. }
        submitter: { type: [string, "null"], description: The name of the submit's token. }
        pool: { $ref: "#/components/schemas/Pool" }
        labels: { type: object, additionalProperties: { type: string }, description: The settings label.KEY. }
        parameters: { type: object, additionalProperties: { type: string }, description: "The first 100, cut to 256 characters." }
        input_tables: { type: array, items: { type: string } }
        output_tables: { type: array, items: { type: string }, description: Published or not. }
        redacted: { type: boolean, description: "Whether literals, parameters, plans and messages are removed." }
        literal_name_offsets: { type: array, items: { type: integer }, description: Of the quoted names in the SQL that are made from values. Absent if there is none. }
    Pool:
      type: object
      properties:
        name: { type: string, description: The setting pool. }
        weight: { type: number }
        min_share: { type: number, minimum: 0, maximum: 1 }
        timeout_seconds: { type: [number, "null"] }
    ErrorPosition:
      type: object
      description: Where in the script the job has failed. All numbers start at 1.
      properties:
        statement: { type: integer }
        line: { type: integer }
        column: { type: integer }
        end_line: { type: integer }
        end_column: { type: integer, description: Inclusive. }
        stage_id: { type: [integer, "null"] }
    JobProgress:
      type: [object, "null"]
      description: Only while the job runs.
      properties:
        fraction: { type: number, minimum: 0, maximum: 1, description: The estimated part of the work that is done. }
        remaining_seconds: { type: [number, "null"] }
        wait_reason: { enum: [NO_WORKERS, NO_USABLE_WORKER, SLOTS, FAILOVER, INPUT, CHECKPOINT, STORE, COMMIT, null] }
        wait_message: { type: [string, "null"] }
        pending_task_count: { type: integer, format: int64, description: The tasks that are ready and have no slot. }
        running_batch_count: { type: integer }
        running_batches: { type: array, items: { $ref: "#/components/schemas/RunningBatch" }, description: The 100 oldest; none in a job list. }
    RunningBatch:
      type: object
      properties:
        stage_id: { type: integer }
        first_task: { type: integer }
        task_count: { type: integer }
        worker_id: { type: string }
        worker_address: { type: string }
        age_seconds: { type: number }
        cpu_seconds: { type: number }
        estimated_input_bytes: { type: integer, format: int64 }
        input_row_count: { type: integer, format: int64, description: Read so far. }
        waiting_for: { type: [string, "null"], description: The worker or store on which it is blocked. }
    StageStatus:
      type: object
      properties:
        id: { type: integer }
        description: { type: string }
        input_stage_ids: { type: array, items: { type: integer } }
        determinism: { $ref: "#/components/schemas/Determinism" }
        effective_determinism: { $ref: "#/components/schemas/Determinism" }
        origins: { type: array, items: { $ref: "#/components/schemas/Origin" } }
        inherited_origins: { type: array, items: { $ref: "#/components/schemas/Origin" } }
        task_count: { type: integer }
        completed_task_count: { type: integer, description: Decreases at a rollback or a loss. }
        running_task_count: { type: integer }
        attempt_count: { type: integer }
        recomputed_task_count: { type: integer, format: int64 }
        checkpointed: { type: boolean }
        row_count: { type: integer, format: int64 }
        output_bytes: { type: integer, format: int64 }
        shuffle_read_bytes: { type: integer, format: int64 }
        spilled_bytes: { type: integer, format: int64 }
        checkpoint_read_count: { type: integer, format: int64 }
        batch_count: { type: integer }
        speculative_batch_count: { type: integer }
        skew_split_count: { type: integer }
        cpu_seconds: { type: number }
        start_seconds: { type: [number, "null"], description: Since submit. }
        end_seconds: { type: [number, "null"], description: Since submit. }
        task_seconds: { $ref: "#/components/schemas/Quantiles" }
        task_rows: { $ref: "#/components/schemas/Quantiles" }
        repeated_work: { type: array, items: { $ref: "#/components/schemas/RepeatedWork" } }
    RepeatedWork:
      type: object
      properties:
        kind: { enum: [DISCARDED, RECOMPUTED] }
        start_seconds: { type: number, description: Since submit. }
        end_seconds: { type: number, description: Since submit. }
    Quantiles:
      type: [object, "null"]
      properties:
        min: { type: number }
        p50: { type: number }
        p90: { type: number }
        p99: { type: number }
        max: { type: number }
    Origin:
      type: object
      properties:
        expression: { type: string }
        position: { $ref: "#/components/schemas/SourcePosition" }
        determinism: { $ref: "#/components/schemas/Determinism" }
        stage_id: { type: integer }
        path: { type: array, items: { type: string }, description: "Column names, nearest first." }
    SourcePosition:
      type: object
      description: Lines and columns start at 1, and the end is inclusive.
      properties:
        line: { type: integer }
        column: { type: integer }
        end_line: { type: integer }
        end_column: { type: integer }
    TimelineEvent:
      type: object
      properties:
        seconds: { type: number, description: Since submit. }
        kind: { type: string, examples: [WORKER_LOST, RECOMPUTATION, CHECKPOINT, ROLLBACK, FAILOVER, COMMIT] }
        stage_id: { type: [integer, "null"] }
        message: { type: string }
    Output:
      type: object
      description: A published table. A failed job lists the tables that it published before it failed.
      properties:
        table: { type: string }
        location: { type: string }
        snapshot_id: { type: integer, format: int64 }
        row_count: { type: integer, format: int64 }
        created: { type: boolean, description: Whether this commit created the table }
        ignored_properties: { type: array, items: { type: string }, description: "As KEY=VALUE, the write properties that had no effect" }
        change: { enum: [ALTERED, DROPPED], description: Absent if the commit writes rows }
    Field:
      type: object
      properties:
        name: { type: string }
        type: { $ref: "#/components/schemas/DataType" }
    DataType:
      type: object
      properties:
        kind: { type: string, examples: [BIGINT, DECIMAL, STRING, ARRAY] }
        precision: { type: integer }
        scale: { type: integer }
        children: { type: array, items: { $ref: "#/components/schemas/Field" } }
    JobPage:
      type: object
      properties:
        jobs: { type: array, items: { $ref: "#/components/schemas/JobSummary" } }
        next_before: { type: [string, "null"], description: Null at the end of the search. }
    JobSummary:
      type: object
      properties:
        job_id: { type: string }
        state: { $ref: "#/components/schemas/JobState" }
        error_code: { type: [string, "null"] }
        description: { type: string }
        submit_time_millis: { type: integer, format: int64 }
        wall_seconds: { type: number }
        task_count: { type: integer, format: int64 }
        completed_task_count: { type: integer, format: int64 }
        rollback_count: { type: integer }
        cpu_seconds: { type: number }
        metadata: { $ref: "#/components/schemas/JobMetadata" }
        progress: { $ref: "#/components/schemas/JobProgress" }
    Mismatch:
      type: object
      properties:
        kind: { type: string, enum: [PARTIAL_RESTORE, OLDER_STATE, OLDER_WAREHOUSE] }
        warehouse: { type: [string, "null"], description: Null if the mismatch concerns all jobs. }
        affected_job_ids: { type: array, items: { type: string }, description: Recent jobs whose changes or whose end one side lacks. }
        waiting_job_ids: { type: array, items: { type: string } }
    ClusterStatus:
      type: object
      properties:
        epoch: { type: integer, format: int64 }
        coordinators: { type: array, items: { $ref: "#/components/schemas/CoordinatorStatus" } }
        workers: { type: array, items: { $ref: "#/components/schemas/WorkerStatus" } }
        lost_workers: { type: array, items: { $ref: "#/components/schemas/LostWorker" }, description: "The last 100, latest first." }
    LostWorker:
      type: object
      properties:
        worker_id: { type: string }
        address: { type: string }
        loss_time_millis: { type: integer, format: int64 }
    CoordinatorStatus:
      type: object
      properties:
        url: { type: string }
        pid: { type: integer, format: int64 }
        leader: { type: boolean }
    WorkerStatus:
      type: object
      properties:
        worker_id: { type: string }
        address: { type: string }
        pid: { type: integer, format: int64 }
        state: { enum: [ACTIVE, SUSPECTED, EXCLUDED, DRAINING] }
        slot_count: { type: integer }
        running_batch_count: { type: integer }
        running_stages: { type: array, items: { $ref: "#/components/schemas/RunningStage" } }
        resources: { oneOf: [{ $ref: "#/components/schemas/WorkerResources" }, { type: "null" }] }
    WorkerResources:
      type: object
      description: As of the worker's last heartbeat.
      properties:
        heap_used_bytes: { type: integer, format: int64, description: Includes garbage. }
        heap_bytes: { type: integer, format: int64 }
        disk_free_bytes: { type: integer, format: int64 }
        disk_bytes: { type: integer, format: int64 }
        segment_bytes: { type: integer, format: int64 }
    RunningStage:
      type: object
      properties:
        job_id: { type: string }
        stage_id: { type: integer }
        batch_count: { type: integer }
        max_age_seconds: { type: number }
    Readiness:
      type: object
      properties:
        leader: { type: boolean }
        coordinator_urls: { type: array, items: { type: string } }
        cluster_id: { type: string, description: Equal for the coordinators of one state directory. }
        coordinator_id: { type: string, description: New for each process. }
        time_millis: { type: integer, description: The clock of this coordinator. }
        proof: { type: string, description: The answer to a valid challenge. }
    ApiError:
      type: object
      properties:
        error_code: { type: string }
        category: { enum: [USAGE, DATA, JOB, TRANSIENT] }
        message: { type: string }
