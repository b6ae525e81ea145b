# A profile-guided build
