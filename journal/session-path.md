# The transport half of the session path

The measurements follow with the remaining steps.
