# P1: unused bootstrap permits let empty volumes start a second cluster

**Found by.** The deployment tester (`deployment/unused_permits_start_second_cluster`).

**Symptom.** After an install over existing volumes, and their later loss, an empty cluster served under the old credentials and ran an `at_most_once`
stage again.

**Cause.** A pod with data never deleted the permit that the install had created.

**Fix.** `prepare-volume` deletes it then too, and fails until that has succeeded.

**Failed attempts.** The first fix only warned if the API server did not answer, which left the permit until the pod's next start.

**Cost and limits.** A log pod starts only once it reaches the API server. A restart of the container alone does not need it.

**Test.** `TestExistingVolumeConsumesThePermit`.
