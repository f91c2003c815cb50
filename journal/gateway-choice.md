# Choosing a gateway
