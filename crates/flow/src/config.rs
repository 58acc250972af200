//! Every tuned value of flow control, each with its reason.

// Admission.

// Reads.
