"""A black-box checker: records what concurrent clients observe under faults, and checks it against the promises.

It is written from the user documentation alone and uses only the two programs and the HTTP API.
"""
