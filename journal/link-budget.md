# One budget for each link
