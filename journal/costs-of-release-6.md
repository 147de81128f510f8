# What the fixes of 6.0.0 cost
