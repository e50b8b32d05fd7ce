# Logins that advance on events
