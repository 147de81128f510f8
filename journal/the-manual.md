# The manual
